package disk

// MaxJournal is the most bytes that a Journal takes, whatever its limit.
const MaxJournal = 128 << 20

// Journal makes writes to many files durable with one sync. Package journal has the real one, which is also the FS that
// those files must be used through.
type Journal interface {
	// Start replays what the last run has left, and lets the journal be used. Its salt must be a secret from other members.
	// If it was Lost, stored says that all channels have that on record.
	Start(salt [8]byte, stored bool) error
	// Lost reports whether damage has taken writes that may have been in no other file.
	Lost() bool
	// Unreplayed returns why a file of that folder has yet to get its replay, or nil. What a start has found in the journal
	// may be the bytes of a sync that failed, which the system shows until the next boot.
	Unreplayed(dir string) error
	// Plan begins a commit: it marks the batches that there is room for as Taken. It returns chores of one sync, which may
	// run beside any other call. It may ask limit for the most bytes that the journal should take, which is 0 for none.
	Plan(batches []*Batch, limit func() int64) (chores []Syncer)
	// AwaitChores returns once the chores have ended that Plan has kept for the journal itself to run. They may bring back a file
	// that is being deleted, or take room on the disk.
	AwaitChores()
	// Write makes batches durable, as far as it has room, and marks exactly those as Taken. Its error is theirs.
	Write(batches []*Batch) error
	// Empty makes every file durable by itself, and deletes the journal until it is next needed.
	Empty() error
}

// Batch is what a journal makes durable together or not at all. None of its bytes may change afterwards.
type Batch struct {
	Appends []Append
	Notes   []Note
	// Releases names files that the caller has synced and is about to replace. Otherwise that would take a sync of its own.
	Releases []string
	Taken    bool
}

// Append is bytes that a file has been given already, or at offset 0 a header that it is about to get.
type Append struct {
	Name   string
	Offset int64
	Parts  [][]byte
	// Creates is true if they are the first of a new file, whose name has not been synced. The first part is then its header.
	Creates bool
}

// Note is the whole content of a small file, which the journal writes when it must. It does the same to Twin, unless that
// is empty, but does not sync it.
type Note struct {
	Name, Twin string
	Content    []byte
}

// PartsWriter is a file that can keep the caller's bytes in place of a copy, as the simulated disks do.
type PartsWriter interface {
	// WritePartsAt is WriteAt for bytes that never change.
	WritePartsAt(parts [][]byte, offset int64) error
}

// NoJournal takes nothing, so that every file is synced by itself.
type NoJournal struct{}

// Start implements Journal.
func (NoJournal) Start([8]byte, bool) error { return nil }

// Lost implements Journal.
func (NoJournal) Lost() bool { return false }

// Unreplayed implements Journal.
func (NoJournal) Unreplayed(string) error { return nil }

// Plan implements Journal.
func (NoJournal) Plan([]*Batch, func() int64) []Syncer { return nil }

// AwaitChores implements Journal.
func (NoJournal) AwaitChores() {}

// Write implements Journal.
func (NoJournal) Write([]*Batch) error { return nil }

// Empty implements Journal.
func (NoJournal) Empty() error { return nil }
