package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func ExampleClient_Read() {
	archive, err := client.Open("archive.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = archive.Close() }()

	firstKilobyte := client.ReadOptions{Range: client.Range{Length: 1024}}
	_, err = archive.Read(context.Background(), "surveys/2026/results.csv", firstKilobyte, os.Stdout)
	if retired, ok := errors.AsType[*client.RetiredError](err); ok {
		fmt.Println("retired:", retired.File.Reason)
	} else if err != nil {
		fmt.Println(err)
	}
}

func ExampleClient_OpenSnapshot() {
	archive, err := client.Open("archive.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = archive.Close() }()

	snapshot, err := archive.OpenSnapshot(context.Background(), client.SnapshotOptions{Directory: "surveys/2026"})
	if err == nil {
		err = os.CopyFS("surveys", snapshot)
	}
	if err != nil {
		fmt.Println(err)
	}
}

func ExampleClient_Walk() {
	archive, err := client.Open("archive.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = archive.Close() }()

	ctx := context.Background()
	for file, err := range archive.Walk(ctx, "surveys/2026", 0) {
		var data bytes.Buffer
		if err == nil {
			_, err = archive.ReadFile(ctx, file, client.ReadOptions{}, &data)
		}
		if err != nil {
			fmt.Println(err)
			return
		}
		fmt.Println(file.Path, bytes.Count(data.Bytes(), []byte("\n")), "lines")
	}
}

func ExampleClient_Diff() {
	archive, err := client.Open("archive.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = archive.Close() }()

	for difference, err := range archive.Diff(context.Background(), "surveys", 1200, 1450) {
		if err != nil {
			fmt.Println(err)
			return
		}
		fmt.Println(difference.Kind, difference.Path)
	}
}

func ExamplePublisher_Publish() {
	key, err := client.LoadKey("publisher.key")
	if err != nil {
		log.Fatal(err)
	}
	archive, err := client.Open("archive.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = archive.Close() }()

	data := []byte("station,celsius\nnorth,4.5\n")
	file := client.SourceFile{
		Path: "surveys/2027/results.csv", Size: int64(len(data)),
		Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil },
	}
	result, err := archive.NewPublisher(key).Publish(context.Background(), []client.SourceFile{file}, client.PublishOptions{})
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println("saved in epoch", result.Epoch.Number)
}
