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
	a.node.Sleep()
}

// sleepUnlessVisible ends a piece of background work. The user may have opened the app meanwhile.
func (a *App) sleepUnlessVisible() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.visible {
		a.node.Sleep()
	}
}
