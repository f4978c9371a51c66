// member SERVERS TOPIC GROUP: a member of a sarama group, which prints each value and each error that a default program sees.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type printer struct{ stop func() }

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

// ConsumeClaim ends the program at the value "last".
func (p printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(string(message.Value))
		session.MarkMessage(message, "")
		if string(message.Value) == "last" {
			p.stop()
		}
	}
	return nil
}

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), os.Args[3], config)
	if err != nil {
		panic(err)
	}
	defer group.Close()
	running, stop := context.WithTimeout(context.Background(), time.Minute)
	defer stop()
	for running.Err() == nil {
		if err := group.Consume(running, []string{os.Args[2]}, printer{stop}); err != nil {
			fmt.Println("error:", err)
			return
		}
	}
}
