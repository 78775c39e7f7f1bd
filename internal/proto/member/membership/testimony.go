package membership

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
)

// Testimony returns the member's name, and those of the others that are staying.
func (k *Tracker) Testimony() frame.MemberList {
	f := frame.MemberList{Crowd: k.Crowd, Sender: k.Self}
	for _, e := range k.Members {
		if e.Tenure == frame.Staying {
			f.Names = append(f.Names, e.Name)
		}
	}
	return f
}

// TakeTestimony takes another member's, which has come by no link.
func (k *Tracker) TakeTestimony(now mono.Time, f *frame.MemberList) {
	strangers := k.unknownCopies(f)
	k.merge(f)
	k.replace(now, strangers)
	k.settle(now)
}
