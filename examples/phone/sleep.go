package main

// OnForeground is called when the app comes on the screen.
func (a *App) OnForeground() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.visible = true
	a.node.Wake()
	return a.RetryDrafts()
}

// OnBackground is called before the system suspends the app.
func (a *App) OnBackground() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.visible = false
	if a.working == 0 {
		a.node.Sleep()
	}
}

// stayAwake begins a piece of background work, and returns what ends it. The node sleeps once the last has ended,
// unless the user has opened the app meanwhile.
func (a *App) stayAwake() (end func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.working++
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.working--
		if a.working == 0 && !a.visible {
			a.node.Sleep()
		}
	}
}
