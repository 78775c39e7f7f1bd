package main

import "kestrel.example/skein/mobile"

// EnablePushes asks the keepers to push the messages that mention this user. Call it whenever the user starts the app.
func (a *App) EnablePushes(channel *mobile.Channel, endpoint string) error {
	err := a.db.Update(func(t *Tables) {
		if t.PushKey.Secret == "" {
			t.PushKey = *mobile.NewPushKey()
		}
	})
	if err != nil {
		return err
	}
	key := a.db.Read().PushKey
	return channel.SubscribeToMentions(endpoint, key.PublicKey, key.Auth, patience)
}

// OnPush takes the body of a push. It shows a notification, and then fetches that channel's new messages.
func (a *App) OnPush(body []byte, notify func(id, text string)) error {
	plain, err := mobile.DecryptPush(a.db.Read().PushKey.Secret, body)
	if err != nil {
		return err
	}
	push, err := a.node.OpenPush(plain)
	if err != nil {
		return err
	}
	if push.Whole {
		notify(push.ID, string(push.Payload))
	} else {
		notify(push.ID, "New message") // for example, the text was too long for a push
	}

	channel, err := a.node.Channel(push.Channel)
	if err != nil {
		return err
	}
	end := a.stayAwake()
	defer end()
	if err := channel.Wake(); err != nil {
		return err
	}
	return channel.Sync(patience)
}
