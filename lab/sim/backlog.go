package sim

import (
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
)

// image is a disk that holds the backlogs of some channels, and where each ends.
type image struct {
	disk *memdisk.Disk
	ends []store.Position
}

// loadBacklogs gives each phone but the joiners a disk that holds the backlogs of its channels. Phones
// with the same backlogs get clones of one disk.
func (r *run) loadBacklogs() (err error) {
	images := map[string]*image{}
	for _, m := range r.members {
		var seats []*seat
		var name string
		for i := range m.seats {
			if s := &m.seats[i]; len(s.backlog) > 0 && !r.schedule.Joiner(m.index) {
				seats, name = append(seats, s), name+s.id.String()
			}
		}
		if images[name] == nil {
			if images[name], err = r.newImage(seats); err != nil {
				return err
			}
		}
		m.disk = images[name].disk.Clone()
		for i, s := range seats {
			if s.position = images[name].ends[i]; s.lineage != nil {
				s.settled.addBelow(r.plan.Channels[s.index].Backlog)
				s.ever.addAll(s.settled)
			}
		}
	}
	for i := range r.rooms {
		r.noteBacklogSizes(&r.rooms[i])
		r.rooms[i].backlog = nil // the shared codec has its own copy
	}
	return nil
}

func (r *run) newImage(seats []*seat) (*image, error) {
	im := &image{disk: memdisk.New()}
	for _, s := range seats {
		end, err := fixture.Write(im.disk, r.codec, s.id, s.backlog)
		if err != nil {
			return nil, err
		}
		im.ends = append(im.ends, end)
	}
	return im, nil
}
