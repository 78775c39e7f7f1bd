package replica

import (
	"encoding/json"
	"errors"
	"testing"
	"time"
)

func TestAnIdleKeeperTriesItsDiskWhenTheOperatorAsks(t *testing.T) {
	for _, fault := range []error{nil, errors.New("read-only file system")} {
		w, a, _, _ := trio(t)
		w.run(10 * time.Second)
		ask := func() (status Status) {
			if err := json.Unmarshal(a.seats.Serve(w.now, w.list.Fleet, StatusRequest()), &status); err != nil {
				t.Fatal(err)
			}
			return status
		}
		if a.saveErr = fault; !ask().Writing {
			t.Error("it does not say that it is trying")
		}
		w.run(250 * time.Millisecond)
		if status := ask(); status.Writing || (status.DiskError != "") != (fault != nil) {
			t.Errorf("with the fault %v: %+v", fault, status)
		}
	}
}
