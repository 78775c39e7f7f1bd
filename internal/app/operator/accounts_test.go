package operator

import (
	"fmt"
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

func TestEachKeepersAccountsAreReadOnlyOnRequest(t *testing.T) {
	t.Parallel()
	ctx, f := Context(t), startFleet(t)
	for i := range 3 {
		token := Must(fleet.Admission{Account: fmt.Sprint("app", i)}.Sign(f.key))
		ann := Found(t)
		Check(ann.AttachFleet(ctx, fleet.Pass{List: f.list, Token: token}.String()))
	}
	Eventually(t, "the accounts", func() bool {
		reports := Must(Ask(ctx, f.key, f.list.Keepers, replica.StatusRequest()))
		if len(reports[0].Status.Accounts) > 0 {
			t.Fatalf("a plain status has the accounts %v", reports[0].Status.Accounts)
		}
		Check(AddAccounts(ctx, f.key, f.list, reports))
		return len(reports[0].Status.Accounts) == 3 && !reports[0].Status.MoreAccounts
	})
}
