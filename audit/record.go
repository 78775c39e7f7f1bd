//go:build linux

package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"
)

// A kind says what an event records, and so which of its fields are set.
type kind string

const (
	born      kind = "born"      // a life begins, on a new, wiped or restored disk: Author, FromNow, Trims, Recovers, Copies, Older
	backedUp  kind = "backed-up" // the disk is copied after this, and the next life starts from the copy
	tried     kind = "tried"     // before a send's first request: Key, Text, Size, Sum
	saved     kind = "saved"     // a send returned: Key, ID
	refused   kind = "refused"   // a send was told that nothing was sent, and is given up: Key, Text
	retried   kind = "retried"   // a send is repeated, since its outcome is unknown or its disk was set back: Key
	got       kind = "got"       // the stream gave a message: Position, ID, Author, Sum, Late, Post, Repeat
	confirmed kind = "confirmed" // ID
	forgotten kind = "forgotten" // the node called a saved message unknown: ID
	stale     kind = "stale"     // the node rejected a position of this life: Position
	accepted  kind = "accepted"  // the node accepted the last position of an earlier life: Position
	missing   kind = "missing"   // the status lists IDs, of which the node also shows Parked; ID is the lowest blocked message
	gap       kind = "gap"       // the status newly lists IDs as given up
	keeps     kind = "keeps"     // a log with a retention limit still held all after Position
	began     kind = "began"     // the status first shows a floor, or that the node is synced
	carrying  kind = "carrying"  // the status says that the node has become a carrier
	synced    kind = "synced"    // a sync was called At and returned by Until, when the log ended at Position
	gaveUp    kind = "gave-up"   // before a call of give-up: IDs that were missing, Text of a recovery
	dropped   kind = "dropped"   // the status counts Size more unconfirmed messages as lost
	left      kind = "left"      // the node has left, and has deleted its copy of its own accord
	upgraded  kind = "upgraded"  // the program under test has opened an older one's log, which ends at Position
	ended     kind = "ended"     // the last status, and both rereadings of the log: Status, Sum, BackSum
	broke     kind = "broke"     // the node did what the documents do not allow: Text
	fault     kind = "fault"     // from At to Until: Text, Members, Network, Cut, Linked
)

// An event is one line of a record. The order of the lines is the order in which the app saw things.
type event struct {
	At       int64    `json:"at"` // Unix microseconds
	Kind     kind     `json:"kind"`
	Key      string   `json:"key,omitempty"`
	Text     string   `json:"text,omitempty"`
	Size     int      `json:"size,omitempty"`
	Position string   `json:"position,omitempty"`
	ID       string   `json:"id,omitempty"`
	Author   string   `json:"author,omitempty"`
	Sum      string   `json:"sum,omitempty"`
	Late     bool     `json:"late,omitempty"`
	Post     string   `json:"post,omitempty"`
	Repeat   bool     `json:"repeat,omitempty"`
	BackSum  string   `json:"back_sum,omitempty"`
	IDs      []string `json:"ids,omitempty"`
	Status   *status  `json:"status,omitempty"`
	Until    int64    `json:"until,omitempty"`
	Members  []int    `json:"members,omitempty"`
	FromNow  bool     `json:"from_now,omitempty"`
	Trims    bool     `json:"trims,omitempty"`    // the life has a retention limit
	Recovers bool     `json:"recovers,omitempty"` // its disk shows that it has lost something, so it must get its own messages back
	Copies   bool     `json:"copies,omitempty"`   // it is a plain copy of a folder that another member runs
	Older    bool     `json:"older,omitempty"`    // it begins on an older release
	Parked   []string `json:"parked,omitempty"`
	Network  bool     `json:"network,omitempty"` // the fault is of the network, and not of a process
	Linked   bool     `json:"linked,omitempty"`  // as the cut began, each of Members had a quorum of neighbours outside it
	Cut      bool     `json:"cut,omitempty"`     // no packet passes between Members and the rest
}

func now() int64 { return time.Now().UnixMicro() }

// sum is a short hash. It tells apart payloads and logs that differ by accident.
func sum(b []byte) string {
	h := sha256.Sum256(b)
	return hex.EncodeToString(h[:8])
}

// logSum hashes a sequence of got events, apart from their times.
func logSum(entries []event) string {
	var b []byte
	for _, e := range entries {
		b = fmt.Appendln(b, e.Position, e.ID, e.Author, e.Sum, e.Late, e.Post, e.Repeat)
	}
	return fmt.Sprintf("%d:%s", len(entries), sum(b))
}

// asStreamed returns entries without the posts that streamed lacks, since an older release gave none.
func asStreamed(entries, streamed []event) []event {
	postless := map[string]bool{}
	for _, e := range streamed {
		postless[e.Position] = e.Post == ""
	}
	entries = slices.Clone(entries)
	for i, e := range entries {
		if postless[e.Position] {
			entries[i].Post = ""
		}
	}
	return entries
}

// A recorder appends events to a file, unbuffered, so that they outlive a kill of this program.
type recorder struct {
	mu   sync.Mutex
	file *os.File
}

func openRecorder(path string) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	return &recorder{file: file}, err
}

func (r *recorder) add(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.At == 0 {
		e.At = now()
	}
	if err := json.NewEncoder(r.file).Encode(e); err != nil {
		log.Panicf("a record with a hole proves nothing: %v", err)
	}
}

func readRecord(path string) ([]event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []event
	for lines := json.NewDecoder(bufio.NewReader(file)); lines.More(); {
		var e event
		if err := lines.Decode(&e); err != nil {
			return nil, fmt.Errorf("%s, event %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
	return events, nil
}
