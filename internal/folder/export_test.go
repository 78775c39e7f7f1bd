package folder

import "kestrel.example/skein/internal/store/disk"

// BecomeNewDevice does to one channel's settings what NewDevice does.
func (s *Settings) BecomeNewDevice() { s.follow(line{Secret: 7, TagsOnly: true, Forked: true}) }

// LeaveAndJoin replaces them by those of a later first join, with what the folder keeps meanwhile.
func (s *Settings) LeaveAndJoin(fsys disk.FS) error {
	if err := saveFormer(fsys, s.Secret.Channel(), s.Former()); err != nil {
		return err
	}
	*s = Settings{Secret: s.Secret}
	return s.resume(fsys, s.Secret.Channel())
}
