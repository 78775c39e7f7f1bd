package pace

// Allowance is the most bytes a second that a phone sends: 4.4 Mbit/s.
const Allowance = 550_000
