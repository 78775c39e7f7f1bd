package agenda_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/agenda"
	"kestrel.example/skein/internal/base/mono"
)

func TestAgreesWithAScanOfAllOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var a agenda.Agenda[int]
		var entries [8]agenda.Entry[int]
		var deadlines [len(entries)]mono.Time
		var enrolled []int
		owner, time := rapid.IntRange(0, len(entries)-1), rapid.Map(rapid.Int64Range(0, 20), func(at int64) mono.Time { return mono.Time(at) })
		t.Repeat(map[string]func(*rapid.T){
			"enrol or remove": func(t *rapid.T) {
				i := owner.Draw(t, "owner")
				if at := slices.Index(enrolled, i); at >= 0 {
					a.Remove(&entries[i])
					enrolled = slices.Delete(enrolled, at, at+1)
				} else {
					a.Enrol(&entries[i], i)
					enrolled, deadlines[i] = append(enrolled, i), mono.Never
				}
			},
			"set": func(t *rapid.T) {
				i := owner.Draw(t, "owner")
				deadlines[i] = time.Draw(t, "due")
				a.Set(&entries[i], deadlines[i])
			},
			"advance": func(t *rapid.T) {
				i, due := owner.Draw(t, "owner"), time.Draw(t, "due")
				deadlines[i] = min(deadlines[i], due)
				a.Advance(&entries[i], due)
			},
			"tick": func(t *rapid.T) {
				now, next := time.Draw(t, "now"), mono.Never
				var want []int
				for _, i := range enrolled {
					if deadlines[i] <= now {
						want, deadlines[i] = append(want, i), mono.Never
					}
					next = min(next, deadlines[i])
				}
				if got := slices.Collect(a.Due(now)); !slices.Equal(got, want) || a.Next() != next {
					t.Fatalf("due are %v and then %v, want %v and %v", got, a.Next(), want, next)
				}
			},
		})
	})
}

func TestChangesDuringATick(t *testing.T) {
	var a agenda.Agenda[int]
	var entries [3]agenda.Entry[int]
	for i := range entries {
		a.Enrol(&entries[i], i)
		a.Set(&entries[i], 1)
	}
	var got []int
	for i := range a.Due(1) {
		got = append(got, i)
		a.Remove(&entries[1])
		a.Advance(&entries[0], 1)
	}
	if again := slices.Collect(a.Due(1)); !slices.Equal(got, []int{0, 2}) || !slices.Equal(again, []int{0}) {
		t.Errorf("the ticks took %v and %v", got, again)
	}
}
