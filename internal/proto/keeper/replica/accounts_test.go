package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"

	"kestrel.example/skein/internal/net/session"
)

// crowded is a host with many accounts.
type crowded struct {
	Host
	accounts map[string]Account
}

func (c crowded) Usage() Usage { return Usage{Accounts: maps.Clone(c.accounts)} }

func TestAnyNumberOfAccountsFitsInTheAnswersToAnOperator(t *testing.T) {
	w, all := newWorld(t, 1, 3), map[string]Account{}
	for i := range 20_000 {
		all[fmt.Sprintf("%032d", i)] = Account{Channels: 1, Bytes: int64(i)}
	}
	s := w.keepers[0].seats
	s.host = crowded{s.host, all}
	ask := func(request []byte) (status Status) {
		answer := s.Serve(w.now, s.list.Fleet, request)
		if err := json.Unmarshal(answer, &status); err != nil || len(answer) > session.MaxMessage {
			t.Fatalf("the answer to a request of kind %d has %d bytes: %v", request[0], len(answer), err)
		}
		return status
	}
	for _, request := range [][]byte{StatusRequest(), PublishRequest(s.list), AcceptLossRequest(), {kindStatus}} {
		if !ask(request).MoreAccounts {
			t.Errorf("the answer to a request of kind %d does not say that it lacks accounts", request[0])
		}
	}
	got := map[string]Account{}
	for after, more := "", true; more; {
		page := ask(AccountsRequest(256<<10, after))
		for name, account := range page.Accounts {
			got[name], after = account, max(after, name)
		}
		more = page.MoreAccounts
	}
	if !maps.Equal(got, all) {
		t.Errorf("the pages have %d of %d accounts", len(got), len(all))
	}
}
