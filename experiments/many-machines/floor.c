// The least wait that some machines allow: bare threads that pass a message on, and sync it on two of three servers.
//   gcc -O2 -pthread -o floor floor.c
//   floor serve OWN_NAME PORT FOLDER SECONDS                              on every server
//   floor drive OWN_NAME PORT SECONDS LEADER FOLLOWER FOLLOWER PROXY RELAY   on a client, for each replica set
// A client sends 8 KB every 4 ms, whether or not the last has come back, and prints the way and the microseconds of each.
// The ways take turns. A name may end in :PORT, for several on one machine.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { NAME = 32, BYTES = 8192, FILE_BYTES = 16 << 20, EVERY_MICROS = 4000, TURN = 125, PEERS = 128, UNDER_WAY = 4096, AT_ONCE = 64 };
enum { PASS, FORK, SYNC, JOIN, END };
enum { ROUND_TRIP, DIRECT_BOTH, DIRECT_ONE, RELAYED_BOTH, RELAYED_ONE, WAYS };
const char *WAY_NAMES[] = {"round-trip", "direct-both", "direct-one", "relayed-both", "relayed-one"};

typedef struct { char node[NAME]; int job; } Stop;
typedef struct { long id, due, syncMicros; int way, at, followers; char follower[2][NAME]; Stop stops[8]; } Head;
typedef union { Head head; char bytes[BYTES]; } Message;
typedef struct { char name[NAME]; int socket; pthread_mutex_t lock; } Peer;

Peer peers[PEERS];
int peerCount, file, toOwnDisk[2], joined[UNDER_WAY];
long fileAt;
char *self, *port;
pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000L + time.tv_nsec / 1000;
}

void require(int condition, const char *what) {
  if (!condition) {
    perror(what);
    exit(1);
  }
}

struct addrinfo *addressOf(const char *name, int passive) {
  char host[NAME];
  char *colon = strchr(strcpy(host, name), ':');
  if (colon) *colon = 0;
  struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM, .ai_flags = AI_PASSIVE}, *found;
  require(!getaddrinfo(passive ? NULL : host, colon ? colon + 1 : port, &hints, &found), name);
  return found;
}

Peer *peerNamed(const char *name) {
  pthread_mutex_lock(&lock);
  Peer *peer = peers;
  while (peer < peers + peerCount && strcmp(peer->name, name)) peer++;
  if (peer == peers + peerCount) {
    require(++peerCount < PEERS, "peers");
    struct addrinfo *address = addressOf(strcpy(peer->name, name), 0);
    peer->socket = socket(AF_INET, SOCK_STREAM, 0);
    require(!connect(peer->socket, address->ai_addr, address->ai_addrlen), name);
    setsockopt(peer->socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  }
  pthread_mutex_unlock(&lock);
  return peer;
}

void sendTo(const char *name, Message *message) {
  Peer *peer = peerNamed(name);
  pthread_mutex_lock(&peer->lock);
  send(peer->socket, message, BYTES, MSG_NOSIGNAL);
  pthread_mutex_unlock(&peer->lock);
}

int jobOf(Message *message) {
  return message->head.stops[message->head.at].job;
}

void handle(Message *message) {
  Head *head = &message->head;
  int job = jobOf(message);
  head->at++;
  if (job == END) {
    printf("%s %ld %ld\n", WAY_NAMES[head->way], now() - head->due, head->syncMicros);
    return;
  }
  if (job == FORK) {
    joined[head->id % UNDER_WAY] = 0;
    for (int i = 0; i < head->followers; i++) sendTo(head->follower[i], message);
    require(write(toOwnDisk[0], message, BYTES) == BYTES, "queue");
  } else if (job == SYNC && !strcmp(head->stops[head->at].node, self)) {
    handle(message);
  } else if (job != JOIN || __sync_add_and_fetch(&joined[head->id % UNDER_WAY], 1) == 2) {
    sendTo(head->stops[head->at].node, message);
  }
}

// One sync serves all the messages that have arrived.
void *readAll(void *socket) {
  Message *messages = malloc(AT_ONCE * BYTES);
  while (recv((long) socket, messages, BYTES, MSG_WAITALL) == BYTES) {
    int count = 1, waiting;
    if (jobOf(messages) == SYNC) {
      while (count < AT_ONCE && !ioctl((long) socket, FIONREAD, &waiting) && waiting >= BYTES)
        recv((long) socket, messages + count++, BYTES, MSG_WAITALL);
      long began = now(), bytes = count * BYTES;
      require(pwrite(file, messages, bytes, __sync_fetch_and_add(&fileAt, bytes) % (FILE_BYTES - AT_ONCE * BYTES)) == bytes, "write");
      require(!fdatasync(file), "sync");
      for (int i = 0; i < count; i++) messages[i].head.syncMicros = now() - began;
    }
    for (int i = 0; i < count; i++) handle(messages + i);
  }
  return NULL;
}

void *acceptAll(void *unused) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  struct addrinfo *address = addressOf(self, 1);
  require(!bind(listener, address->ai_addr, address->ai_addrlen) && !listen(listener, PEERS), "listen");
  for (pthread_t thread;;) pthread_create(&thread, NULL, readAll, (void *) (long) accept(listener, NULL, NULL));
}

Stop *add(Stop *stop, const char *node, int job) {
  strcpy(stop->node, node);
  stop->job = job;
  return stop + 1;
}

void drive(int seconds, char *leader, char *first, char *second, char *proxy, char *relay) {
  long start = now();
  for (long id = 1; id * EVERY_MICROS < seconds * 1000000L; id++) {
    Message message = {.head = {.id = id, .due = start + id * EVERY_MICROS, .way = id / TURN % WAYS}};
    Head *head = &message.head;
    int relayed = head->way >= RELAYED_BOTH;
    head->followers = head->way == DIRECT_BOTH || head->way == RELAYED_BOTH ? 2 : 1;
    strcpy(head->follower[0], first);
    strcpy(head->follower[1], second);
    Stop *stop = relayed ? add(head->stops, proxy, PASS) : head->stops;
    stop = head->way == ROUND_TRIP ? add(stop, leader, PASS) : add(add(add(stop, leader, FORK), leader, SYNC), leader, JOIN);
    add(relayed ? add(stop, relay, PASS) : stop, self, END);
    struct timespec due = {head->due / 1000000, head->due % 1000000 * 1000};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
    sendTo(head->stops[0].node, &message);
  }
  sleep(1);
}

int main(int count, char **words) {
  require(count == 6 || count == 10, "see the head of floor.c");
  self = words[2];
  port = words[3];
  pthread_t disk, acceptor;
  if (count == 6) {
    file = open(words[4], O_TMPFILE | O_RDWR, 0600);
    require(write(file, calloc(FILE_BYTES, 1), FILE_BYTES) == FILE_BYTES && !fsync(file), words[4]);
    require(!socketpair(AF_UNIX, SOCK_STREAM, 0, toOwnDisk), "pair");
    pthread_create(&disk, NULL, readAll, (void *) (long) toOwnDisk[1]);
  }
  pthread_create(&acceptor, NULL, acceptAll, NULL);
  if (count == 6) sleep(atoi(words[5]));
  else drive(atoi(words[4]), words[5], words[6], words[7], words[8], words[9]);
}
