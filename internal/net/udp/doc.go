// Package udp makes a socket cheaper for a process that sleeps between packets.
//
// Package net tells the Go runtime of each system call, in case it blocks. In an idle process that wakes
// the runtime's monitor thread, which then polls until the process is idle again: several switches of
// thread for each packet. Calls on a non-blocking socket cannot block, so on Linux this package makes them
// unannounced. Waiting for a packet is still the runtime's.
package udp
