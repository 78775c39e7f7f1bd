package folder_test

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/fleetclient"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/member/recovery"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// fates says which events reset or change each field of a membership. The others leave it as it is.
//
//	L  the channel is left or discarded, and then joined again
//	J  it is joined again without that
//	R  the folder is restored from a backup
//	D  a copy of it becomes a new device
//	F  another fleet replaces the channel's
var fates = map[string]string{
	// These bind the folder for good. An event may only set one that is unset.
	"CreateSum": "", "Dropped": "", "Expired": "", "FirstMark": "", "Follows": "", "GoneUnder": "",
	"Holders": "", "StampSalt": "", "TagsOnly": "",
	"Forks": "", "Grants": "", "Unopened": "",
	// These say which device it is.
	"Branch": "D", "Device": "D", "DeviceMark": "D", "EarlierScopes": "D", "KeyOnlyBefore": "D", "Line": "D", "Unstamped": "D",
	"UnsureUntil": "D",
	// These describe the log, or what goes on while it is a member.
	"Author": "L", "Bypassed": "L", "Fleet.Large": "L", "Fleet.List": "L", "Fleet.Named": "L", "Fleet.Packed": "L",
	"Fleet.Attached": "L", "Fleet.Thin": "L", "Fleet.Tries": "L", "Format1Heads": "L", "Format": "L", "Held": "L",
	"JoinedAt": "L", "JoinedUptime": "L", "Joining": "L", "KeptKeys": "L", "OwedRecords": "L",
	"Offered": "L", "Ousted": "L", "Previewed": "L", "Pushed": "L", "Reading": "L", "Returns": "L", "Spared": "L", "Superseded": "L",
	"Backfill": "L", "CitesChecked": "L", "Unchecked": "L", "Confirmed": "L", "Sent": "L", "SideHeads": "L", "Start": "L", "Waits": "L",
	// These are one device's pushes.
	"Fleet.Pending": "LD", "Fleet.Subscription": "LD", "Fleet.Told": "LD",
	// These are one fleet's word.
	"Fleet.Guide": "LF", "Fleet.Kept": "LF",
	// These may be untrue of an older log.
	"MaybeShortened": "LR", "Proven": "LR", "Recovery": "LR", "Shortened": "LR",
	// These say who has the folder, and since when.
	"FormerMark": "LD", "Listed": "LD", "MadeAt": "LD", "Overtaken": "LD", "Resuming": "LD", "MemberList": "LD",
	// Each copy has a chain and an ID of its own.
	"Mark": "LRD", "Number": "LRD", "PriorMark": "LRD", "Restore": "LRD", "Restored": "LRD", "Written": "LRD",
}

var events = map[string]func(*folder.Settings) error{
	"L": func(s *folder.Settings) error { return s.LeaveAndJoin(memdisk.New()) },
	"J": func(s *folder.Settings) error { s.Rejoin(folder.Settings{}); return nil },
	"R": func(s *folder.Settings) error {
		recovery.New(restorer{stored: &s.Membership}, &s.Membership, 0).Examine(1, recovery.Evidence{})
		return nil
	},
	"D": func(s *folder.Settings) error { s.Unopened = false; s.BecomeNewDevice(); return nil },
	"F": func(s *folder.Settings) error {
		subscription := s.Fleet.Subscription // it would be offered to the keepers
		s.Fleet.Subscription = nil
		fleetclient.New(fleetclient.Config{Settings: s}, nil).FleetReplaced()
		s.Fleet.Subscription = subscription
		return nil
	},
}

type restorer struct {
	recovery.Member
	stored *folder.Membership
}

func (restorer) Store()                         {}
func (restorer) Began(folder.Cause)             {}
func (restorer) ReviewIn(time.Duration)         {}
func (restorer) RequestRound() reconcile.Ticket { return 1 }
func (restorer) Forgot(wire.ID) bool            { return false }

func (r restorer) NewChain(bool) {
	r.stored.DrawMark(rand.New(rand.NewPCG(1, 1)))
	r.stored.BecomeCopy()
}

// fill gives every part of a value something other than zero.
func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("x")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	default:
		fill(v.Index(0))
	}
}

// fields returns a struct's by name, with those of its embedded structs and of its Fleet.
func fields(v reflect.Value, prefix string, into map[string]any) map[string]any {
	for i := range v.NumField() {
		switch f := v.Type().Field(i); {
		case f.Anonymous:
			fields(v.Field(i), prefix, into)
		case f.Name == "Fleet":
			fields(v.Field(i), "Fleet.", into)
		default:
			into[prefix+f.Name] = v.Field(i).Interface()
		}
	}
	return into
}

func TestEachEventDoesToEachFieldWhatTheTableSays(t *testing.T) {
	for letter, event := range events {
		var before, after folder.Settings
		fill(reflect.ValueOf(&before.Membership).Elem())
		fill(reflect.ValueOf(&after.Membership).Elem())
		if err := event(&after); err != nil {
			t.Fatal(err)
		}
		old := fields(reflect.ValueOf(before.Membership), "", map[string]any{})
		for name, value := range fields(reflect.ValueOf(after.Membership), "", map[string]any{}) {
			fate, listed := fates[name]
			if changed := !reflect.DeepEqual(old[name], value); !listed || changed != strings.Contains(fate, letter) {
				t.Errorf("%s changes %s: %v. The table has %q, and lists the field: %v", letter, name, changed, fate, listed)
			}
		}
	}
}
