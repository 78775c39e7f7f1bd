package operator

import (
	"context"
	"crypto/ed25519"
	"maps"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// accountsPage is how many bytes of accounts one answer has. A line of 1 Mbit/s carries that well within the patience.
const accountsPage = 64 << 10

// AddAccounts gives each status all its keeper's accounts. The reports are those of a list's keepers, in order.
// A keeper that stops answering meanwhile counts as silent.
func AddAccounts(ctx context.Context, operator ed25519.PrivateKey, list *fleet.List, reports []Report) error {
	for i := range reports {
		if err := reports[i].addAccounts(ctx, operator, list.Keepers[i]); err != nil {
			return err
		}
	}
	return nil
}

func (r *Report) addAccounts(ctx context.Context, operator ed25519.PrivateKey, keeper fleet.Keeper) error {
	for after := ""; r.answered() && r.Status.MoreAccounts; {
		pages, err := Ask(ctx, operator, []fleet.Keeper{keeper}, replica.AccountsRequest(accountsPage, after))
		if err != nil {
			return err
		}
		page := pages[0].Status
		if page == nil {
			*r = pages[0]
			return nil
		}
		maps.Copy(r.Status.Accounts, page.Accounts)
		r.Status.MoreAccounts = page.MoreAccounts
		for name := range page.Accounts {
			after = max(after, name)
		}
	}
	return nil
}
