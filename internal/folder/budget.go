package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// The budget is the app's limit on the disk that all channels take together. Every channel gets the same share, as
// high as the budget allows, so only the largest channels lose history.

// LogLimit returns the most that a channel's log may take, given its share and its own limit, which is 0 for none.
func LogLimit(s *store.Store, share, own int64) int64 {
	// The outbox, the keys and the record of trimmed IDs count too, but must not squeeze out all history. The keys of
	// short messages take as much room as the log, and go only with it.
	// The index of posts shrinks after the log does, to an eighth of it at most, so any more is no reason to trim.
	besides := s.Bytes() - s.LogBytes() - max(0, s.PostIndexBytes()-share/8)
	share = max(1, share/4, share/2-s.KeyBytes(), share-besides)
	return min(cmp.Or(own, share), share)
}

// FairShare returns the greatest size to which the largest of sizes may come, or must be cut, for their sum
// to be total.
func FairShare(total int64, sizes []int64) int64 {
	for i, size := range slices.Sorted(slices.Values(sizes)) {
		if rest := int64(len(sizes) - i); size > total/rest || rest == 1 {
			return total / rest
		}
		total -= size
	}
	return total
}

// LoadBudget returns the node's disk budget in bytes, or 0 if it has none.
func LoadBudget(fsys disk.FS) (bytes int64, err error) {
	text, err := smallfile.Read(fsys, budgetFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err == nil {
		bytes, err = strconv.ParseInt(string(text), 10, 64)
	}
	if err != nil {
		return 0, fmt.Errorf("the disk budget (delete the file %q, and set it again): %w", budgetFile, err)
	}
	return bytes, nil
}

// SaveBudget stores it, durably. On a full disk it borrows the reserve, if there is one: a budget may be what makes room.
func SaveBudget(fsys disk.FS, reserve store.Reserve, bytes int64) error {
	return Borrowing(reserve, func() error { return smallfile.Write(fsys, budgetFile, strconv.AppendInt(nil, bytes, 10)) })
}

// Borrowing runs a write, and if that finds the disk full, runs it again in the room of the reserve, which may be nil.
func Borrowing(reserve store.Reserve, save func() error) error {
	if err := save(); reserve == nil || !errors.Is(err, disk.ErrFull) {
		return err
	}
	return reserve.Lend(save)
}
