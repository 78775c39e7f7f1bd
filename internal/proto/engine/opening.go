package engine

import "kestrel.example/skein/internal/folder"

// openStored opens the channels of the folder, and sets aside each that fails.
func (n *Node) openStored() error {
	ids, err := folder.Channels(n.config.FS)
	// A bad disk must not stop the node. A join tries again, and so does the next start.
	n.device, _ = folder.RenewLine(n.config.FS, ids, *n.config.Rand, n.config.Wall())
	_ = n.device.Save(n.config.FS)
	var opened []folder.Files
	for _, id := range ids {
		files, err := folder.Open(n.config.FS, id, n.storeOptions())
		if err != nil {
			n.aside = append(n.aside, Aside{id, files.Settings.Name, err})
			continue
		}
		opened = append(opened, files)
	}
	if n.config.Opened != nil {
		n.now = n.config.Opened()
	}
	for _, files := range opened {
		n.openChannel(files)
	}
	return err
}
