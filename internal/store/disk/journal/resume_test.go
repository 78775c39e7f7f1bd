package journal

import (
	"io/fs"
	"math/rand/v2"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

// resumeOn has the owner go on with a disk, on which a start may be interrupted first.
func (o *owner) resumeOn(d *memdisk.Disk, rng *rand.Rand) {
	for ops := rng.IntN(60); ; ops = -1 {
		o.disk, o.Journal = d, must(Open(d))
		if o.resumesFrom = 1; ops < 0 {
			break
		}
		d.SetHook(func(memdisk.Op, string) (err error) {
			if ops--; ops < 0 {
				err = fs.ErrClosed
			}
			return err
		})
		_ = o.Start([8]byte{1}, false)
		d.SetHook(nil)
		d.PowerLoss(rng)
	}
	check(o.Start([8]byte{1}, false))
	for _, b := range o.books {
		b.file = must(o.Open(b.log()))
	}
}

func TestAJournalThatIsResumedAgainAndAgainLosesNoCommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		rng, resumed := rand.New(rand.NewPCG(seed, 1)), 0
		o := newOwner(4)
		check(o.commit(1, o.books...))
		for range 20 {
			for range rng.IntN(12) {
				check(o.commit(rng.IntN(1500), o.books[rng.IntN(len(o.books)):]...))
			}
			d := o.disk.Clone()
			if rng.IntN(2) == 0 {
				d.PowerLoss(rng)
			}
			if o.resumeOn(d, rng); o.state == inUse {
				resumed++
			}
			after := d.Clone()
			after.PowerLoss(rng)
			if err := o.restart(after, false); err != nil || o.Lost() {
				t.Fatalf("seed %d, line %d: %v, or the journal is lost", seed, o.lines, err)
			}
		}
		if resumed == 0 {
			t.Fatalf("seed %d: no start has resumed the journal", seed)
		}
	}
}

func TestAStartWithManyFilesTakesFewSyncs(t *testing.T) {
	o := newOwner(manyFiles)
	for o.limit = 8 << 20; len(o.pick(isOwed)) < manyFiles; {
		check(o.commit(10, o.books...))
	}
	j, before := must(Open(o.disk)), o.disk.Syncs()
	check(j.Start(o.salt, false))
	if syncs := o.disk.Syncs() - before; syncs > 8 {
		t.Errorf("the start took %d syncs", syncs)
	}
	o.disk.PowerLoss(nil)
	check(o.verify(must(Open(o.disk)), false))
}
