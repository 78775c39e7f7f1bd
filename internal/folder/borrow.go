package folder

import "kestrel.example/skein/internal/store/disk"

// Borrow gives lend the names of the files that the copy has yet to read, and reads them in the folder that it returns.
func (c *Copy) Borrow(lend func(names []string) disk.FS) {
	var names []string
	for _, m := range c.images {
		if m.Size != int64(len(m.Head)) {
			names = append(names, m.Name)
		}
	}
	c.fs = lend(names)
}
