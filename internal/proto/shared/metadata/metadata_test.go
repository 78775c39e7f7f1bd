package metadata

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// set refuses the items whose first byte is 0.
type set struct{ items [][]byte }

func (s *set) Items() (hashes []uint64, _ func(int) []byte) {
	for _, item := range s.items {
		sum := sha256.Sum256(item)
		hashes = append(hashes, binary.BigEndian.Uint64(sum[:]))
	}
	return hashes, func(i int) []byte { return s.items[i] }
}

func (s *set) Digest() uint64 {
	hashes, _ := s.Items()
	return Sum(hashes)
}

func (s *set) has(item []byte) bool {
	return slices.ContainsFunc(s.items, func(own []byte) bool { return bytes.Equal(own, item) })
}

func (s *set) Take(items [][]byte) {
	for _, item := range items {
		if len(item) > 0 && item[0] != 0 && !s.has(item) {
			s.items = append(s.items, item)
		}
	}
}

func (*set) Storing() bool { return false }

func TestAPassEndsWithAllThatTheSiblingHadAtItsStart(t *testing.T) {
	for seed := range byte(50) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		draw := func() []byte {
			item := make([]byte, 8+random.IntN(1<<random.IntN(13)))
			_, _ = source.Read(item)
			item[0] %= 4
			return item
		}
		own, theirs := [2]set{}, [2]set{}
		for range random.IntN(300) {
			part, item := random.IntN(2), draw()
			if theirs[part].items = append(theirs[part].items, item); random.IntN(2) == 0 {
				own[part].Take([][]byte{item})
			}
		}
		asker, sibling, owed := Metadata{&own[0], nil, &own[1]}, Metadata{&theirs[0], &theirs[1], &theirs[1]}, theirs
		var pass Copy
		for rounds := 0; ; rounds++ {
			answer := sibling.Answer(pass.Question(asker), 2000)
			if len(answer) > 2100 || rounds > 1000 {
				t.Fatalf("seed %d: answer %d has %d bytes", seed, rounds, len(answer))
			}
			if pass.Take(asker, answer) {
				break
			}
			theirs[rounds%2].Take([][]byte{draw()})
		}
		for part := range owed {
			if slices.ContainsFunc(owed[part].items, func(item []byte) bool { return item[0] != 0 && !own[part].has(item) }) ||
				slices.ContainsFunc(own[part].items, func(item []byte) bool { return !theirs[part].has(item) }) {
				t.Fatalf("seed %d: part %d lacks an item, or has one that was never sent", seed, part)
			}
		}
	}
}

func FuzzQuestionsAndAnswers(f *testing.F) {
	sibling := Metadata{&set{[][]byte{[]byte("a long item")}}, nil}
	question := new(Copy).Question(Metadata{&set{}, nil})
	f.Add(question)
	f.Add(sibling.Answer(question, 4))
	f.Fuzz(func(t *testing.T, data []byte) {
		var pass Copy
		for range 2 {
			pass.Take(Metadata{&set{}, nil}, data)
		}
		if len(sibling.Answer(data, 4)) > 32 || len(pass.piece) > maxItem {
			t.Error("a bound is broken")
		}
	})
}
