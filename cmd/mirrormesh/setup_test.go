package main

import "testing"

func TestTheStartCommandUsesSystemdOnlyForThePackagedConfiguration(t *testing.T) {
	for configFile, expected := range map[string]string{
		defaultConfigFile: "sudo systemctl enable --now mirrormesh", "mirror/config.toml": "mirrormesh serve --config mirror/config.toml",
	} {
		if actual := formatStartCommand(configFile); actual != expected {
			t.Errorf("formatStartCommand(%q) = %q, expected %q", configFile, actual, expected)
		}
	}
}
