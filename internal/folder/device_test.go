package folder

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var (
	testOptions = store.Options{Author: wire.KeyOf(authorKey), Wall: func() time.Time { return time.Unix(1, 0) }}
	// The folder has left the last of these.
	testSecrets = []wire.Secret{{1}, {2}, {3}}
)

// join enters a channel, or opens it if the folder is in it.
func join(t *testing.T, d *memdisk.Disk, secret wire.Secret, random *rand.Rand) Files {
	files, err := Open(d, secret.Channel(), testOptions)
	if err != nil {
		files, err = Join(d, Settings{Secret: secret, Membership: NewMembership(random)}, false, testOptions)
	}
	must(t, err)
	return files
}

// folderToCopy returns one with an unconfirmed message in each channel that it is in, and its settings in all.
func folderToCopy(t *testing.T, random *rand.Rand) (d *memdisk.Disk, all []Settings) {
	d = memdisk.New()
	_, keyErr := LoadKey(d, authorKey, nil)
	_, err := startLine(d, 0)
	must(t, errors.Join(keyErr, err))
	for _, secret := range testSecrets {
		files := join(t, d, secret, random)
		b := wire.NewSolo(secret.Channel(), authorKey, wire.Nonce{}, nil, []byte("unconfirmed"))
		must(t, errors.Join(files.Store.Save(b, "key"), files.Store.Flush(), files.Store.Close()))
		all = append(all, files.Settings)
	}
	_, err = Leave(d, testSecrets[2].Channel(), all[2].Former())
	must(t, err)
	return d, all
}

// countNew starts the folder, and returns in how many channels it is another device than it was.
func countNew(t *testing.T, d *memdisk.Disk, was []Settings, random *rand.Rand) (count int) {
	for i, secret := range testSecrets {
		files := join(t, d, secret, random)
		s, unconfirmed := files.Settings, len(files.Store.Outbox())
		must(t, files.Store.Close())
		if i < 2 && unconfirmed != 1 {
			t.Fatalf("channel %d has %d unconfirmed messages", i, unconfirmed)
		}
		if s.Scope() == was[i].Scope() {
			continue
		}
		count++
		if s.Mark == was[i].Mark || s.Device == was[i].Device || s.EarlierScopes[len(s.EarlierScopes)-1] != was[i].Scope() {
			t.Fatalf("channel %d had %+v, and has %+v", i, was[i].Membership, s.Membership)
		}
	}
	return count
}

func TestNewDeviceIsAllOrNothingWhereverItIsCutShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	original, was := folderToCopy(t, random)
	outcomes := map[int]bool{}
	for steps, failed := 0, true; failed; steps++ {
		for try := range 6 {
			d, left := original.Clone(), steps
			d.SetHook(func(memdisk.Op, string) error {
				if left--; left < 0 {
					return errors.New("killed")
				}
				return nil
			})
			failed = NewDevice(d, random) != nil
			if d.SetHook(nil); try > 0 {
				d.PowerLoss(random)
			}
			count := countNew(t, d.Clone(), was, random)
			if outcomes[count] = true; count != len(was) && (count != 0 || !failed) {
				t.Fatalf("after %d steps it is a new device in %d channels; it failed: %v", steps, count, failed)
			}
			if must(t, NewDevice(d, random)); countNew(t, d, was, random) != len(was) {
				t.Fatalf("after %d steps, a second call leaves a channel behind", steps)
			}
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

// Each start would otherwise make other tags, and post a retry twice.
func TestChannelThatFollowsOnAFullDiskIsTheSameAtEachStart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d, was := folderToCopy(t, random)
	must(t, line{Secret: 7, Forked: true}.save(d))
	d.SetFull(true)
	first, second := join(t, d, testSecrets[0], random).Settings, join(t, d, testSecrets[0], random).Settings
	if first.Scope() == was[0].Scope() || first.Scope() != second.Scope() || first.Mark != second.Mark {
		t.Errorf("the starts give %+v and %+v", first.Membership, second.Membership)
	}
}

// A file `key` that is copied into an empty folder sets up a second device.
func TestFoldersThatShareOnlyTheirKeyAreTwoDevices(t *testing.T) {
	var names [2]DeviceName
	for i := range names {
		d := memdisk.New()
		_, err := LoadKey(d, authorKey, nil)
		must(t, err)
		names[i], err = startLine(d, byte(i))
		must(t, err)
	}
	if names[0] == names[1] {
		t.Error("they have one name")
	}
}

func startLine(d *memdisk.Disk, seed byte) (DeviceName, error) {
	device, err := RenewLine(d, nil, *rand.NewChaCha8([32]byte{seed}), time.Time{})
	return device.Name, errors.Join(err, device.Save(d))
}

func TestRepeatsOfNewDeviceAreOneCopy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d, was := folderToCopy(t, random)
	for range maxEarlierScopes {
		for range maxEarlierScopes + 1 {
			must(t, NewDevice(d, random))
		}
		countNew(t, d, was, random)
	}
	if s, _ := LoadSettings(d, testSecrets[0].Channel()); len(s.EarlierScopes) != maxEarlierScopes {
		t.Errorf("it has the keys of %d earlier devices", len(s.EarlierScopes))
	}
}

func TestATokenOutlastsAPowerCutButNotANewDevice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d, _ := folderToCopy(t, random)
	must(t, errors.Join(disk.WriteInPlace(d, "token", []byte("just copied"), false), Settle(d)))
	d.PowerLoss(nil)
	if file, err := d.Open("token"); err != nil || file.Size() == 0 {
		t.Errorf("the token is lost: %v", err)
	}
	must(t, NewDevice(d, random))
	d.PowerLoss(nil)
	if _, err := d.Open("token"); err == nil {
		t.Error("the new device can pass for its original")
	}
}

func TestASecondDeviceOfTheSeventhReleaseResumesUnderAMarkOfItsOwn(t *testing.T) {
	original := Membership{Mark: wire.FolderMark{1, 2}}
	second := original
	second.FirstMark, second.Mark, second.Line, second.EarlierScopes = &original.Mark, wire.FolderMark{3, 4}, 7, []Scope{original.Scope()}
	if second.FirstMarkOfDevice() == original.FirstMarkOfDevice() {
		t.Error("both devices have one first mark")
	}
}
