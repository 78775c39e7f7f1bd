package folder

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Copies of a folder make the same stamps, which is how a restored folder knows what its original sent. Two copies that
// are both in use must not. So each takes a number once it learns of the other, and its stamps then show that number to
// all of their family, and to nobody else. A number outlasts rejoins, damage and restores, as a mark does not.

// Branch is a folder's own messages from a height on, until the next branch: those with its number or its mark.
type Branch struct {
	Fork
	// Number is zero if an earlier release noted the branch.
	Number uint8 `json:"number,omitempty"`
}

// Branching is what a folder stores about that.
type Branching struct {
	// Branch is the latest, and nil until the folder has learned of another device that may be a copy of it.
	Branch *Branch `json:"branch,omitempty"`
	// EarlierBranches holds those before it, oldest first.
	EarlierBranches []Branch `json:"earlier_branches,omitempty"`
	// NextBranch, unless zero, is the number that the folder takes once it has its own messages back.
	NextBranch uint8 `json:"next_branch,omitempty"`
	// Taken holds the latest numbers that it has seen neighbours use, and has never had itself.
	Taken []uint8 `json:"taken,omitempty"`
	// OriginalNumber, unless zero, is that of the folder which this is a copy of, and so of what this one has forgotten.
	OriginalNumber uint8 `json:"original_number,omitempty"`
}

// BranchNumber returns the number that new stamps show.
func (b *Branching) BranchNumber() uint8 {
	if b.Branch == nil {
		return 0
	}
	return b.Branch.Number
}

func (b *Branching) branches() []Branch {
	if b.Branch == nil {
		return nil
	}
	return append(slices.Clip(b.EarlierBranches), *b.Branch)
}

// SharesNumberWith reports whether the folder that writes under a mark may have this one's number.
func (b *Branching) SharesNumberWith(mark wire.FolderMark) bool {
	return b.Branch == nil || slices.ContainsFunc(b.branches(), func(e Branch) bool { return e.Mark == mark && e.Number == b.Branch.Number })
}

// IsStrange reports whether there is such a number, and the folder knows of nobody who has had it.
func (b *Branching) IsStrange(number uint8) bool {
	return number != 0 && number != b.OriginalNumber && !slices.Contains(b.Taken, number) &&
		!slices.ContainsFunc(b.branches(), func(e Branch) bool { return e.Number == number })
}

// AddTaken adds a number to Taken.
func (b *Branching) AddTaken(number uint8) { b.Taken = withLatest(b.Taken, number) }

// PlanBranch chooses a strange number. Two copies that meet differ in odd, and so in their numbers.
func (m *Membership) PlanBranch(odd bool) {
	const pairs = link.Branches/2 - 1
	drawn := derive(m.StampSalt, binary.BigEndian.AppendUint16(m.Mark[:], uint16(m.MemberNumber()))) % pairs
	for i := range uint64(pairs) {
		if m.NextBranch = uint8(2 + (drawn+i)%pairs*2); odd {
			m.NextBranch++
		}
		if m.IsStrange(m.NextBranch) {
			return
		}
	}
}

// BranchIsDue reports whether the folder has a number to take, or has drawn a mark since its last branch.
func (m *Membership) BranchIsDue() bool {
	return m.NextBranch != 0 || m.Branch != nil && (m.Branch.Number == 0 || m.Branch.Mark != m.ChainMark())
}

// AddBranch does what is due. Nothing that the folder has sent and forgotten is as high as from.
func (m *Membership) AddBranch(from uint64) {
	if m.NextBranch == 0 && m.BranchNumber() == 0 {
		m.PlanBranch(m.MemberNumber()%2 == 1)
	}
	if m.Branch != nil {
		from, m.EarlierBranches = max(from, m.Branch.From), withLatest(m.EarlierBranches, *m.Branch)
	}
	m.Branch, m.NextBranch = &Branch{Fork{m.ChainMark(), from}, cmp.Or(m.NextBranch, m.BranchNumber())}, 0
}

// onOwnBranch reports whether a message whose stamp shows that number is this folder's, as far as its branches tell.
func (b *Branching) onOwnBranch(msg *wire.Message, number uint8) bool {
	for _, e := range slices.Backward(b.branches()) {
		if e.Mark == msg.Mark() || e.Number == number && number != 0 {
			return true
		} else if msg.ID.Height >= e.From {
			return false
		}
	}
	return !slices.Contains(b.Taken, number)
}

// OwnStamp returns the stamp that a new message carries for an unsalted one.
func (m *Membership) OwnStamp(stamp wire.Stamp) wire.Stamp {
	return stamp.Salted(m.saltOfBranch(m.BranchNumber()))
}

// numberOn returns the number that a message shows, if one of this folder's family has sent it under the key of an unsalted stamp.
func (m *Membership) numberOn(msg *wire.Message, stamp wire.Stamp) (number uint8, found bool) {
	for i := range uint8(link.Branches) {
		if number = i ^ m.BranchNumber(); stamp.Salted(m.saltOfBranch(number)).IsOn(msg) {
			return number, true
		}
	}
	return 0, false
}

func (m *Membership) saltOfBranch(number uint8) uint64 {
	if number == 0 {
		return m.StampSalt
	}
	return derive(m.StampSalt, []byte{number})
}

// Lineage is the same in all folders that make this one's stamps.
func (m *Membership) Lineage() link.Lineage {
	mark := m.StampMark()
	return link.Lineage(derive(m.StampSalt, mark[:]) >> 40).OfBranch(m.BranchNumber())
}

// NumberOf returns the number that a lineage shows, or zero if it is not of this folder's family.
func (m *Membership) NumberOf(lineage link.Lineage) uint8 {
	first := m.Lineage().OfBranch(m.BranchNumber())
	for number := range uint8(link.Branches) {
		if first.OfBranch(number) == lineage {
			return number
		}
	}
	return 0
}
