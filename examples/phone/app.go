package main

import (
	"errors"
	"path/filepath"
	"sync"

	"kestrel.example/skein/mobile"
)

// patience is how long the app waits for the network, in milliseconds.
const patience = 30_000

// App is a chat app on one phone.
type App struct {
	node *mobile.Node
	db   *Database // the app's own data: drafts, messages and positions

	mutex   sync.Mutex // guards visible and working
	visible bool       // whether the app is on the screen
	working int        // how many pushes it is fetching

	sending sync.Mutex // keeps the drafts in order
}

// Open starts the app in a private directory. On a phone, listen is empty.
func Open(dir, listen string) (*App, error) {
	db, err := OpenDatabase(filepath.Join(dir, "app.json"))
	if err != nil {
		return nil, err
	}
	// A push can start the app in the background, so the node stays silent until OnForeground.
	node, err := mobile.OpenWith(filepath.Join(dir, "skein"), &mobile.Options{Listen: listen, Asleep: true})
	if err != nil {
		return nil, err
	}
	app := &App{node: node, db: db}
	channels := node.Channels()
	for i := range channels.Len() {
		if err := app.follow(channels.Get(i)); err != nil {
			return nil, errors.Join(err, node.Close())
		}
	}
	return app, nil
}

// Close stops the app.
func (a *App) Close() error {
	defer a.db.Close()
	return a.node.Close()
}

// Create starts a channel.
func (a *App) Create(name, introducers string) (*mobile.Channel, error) {
	channel, err := a.node.Create(name, introducers)
	if err != nil {
		return nil, err
	}
	return channel, a.follow(channel)
}

// Join enters the channel of an invite, and asks for its whole history.
func (a *App) Join(invite string) (*mobile.Channel, error) {
	channel, err := a.node.Join(invite, false)
	if err != nil {
		return nil, err
	}
	return channel, a.follow(channel)
}
