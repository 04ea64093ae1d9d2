// What tests/launch cannot see from outside: the setup that a join yields, and other versions.
#include <gtest/gtest.h>
#include <sodium.h>

#include <future>

#include "base/build_id.h"
#include "launch/join/join.h"
#include "launch/join/join_host.h"
#include "launch/net/sockets.h"
#include "launch/status/status_socket.h"

namespace sluice::launch {

class Join : public testing::Test {
 protected:
  void SetUp() override { ASSERT_GE(sodium_init(), 0); }

  RunOptions options_of(NodeId node) const {
    return {.job = {.shape = {4, 2}}, .join = JoinOptions{"localhost", port_, node, "secret"}};
  }

  std::array<AgentSetup, 2> join_both() {
    const RunOptions options = options_of(0);
    JoinHost host(options, loop_);
    auto guest = std::async([this] {
      os::EventLoop loop;
      return join_as_guest(options_of(1), loop);
    });
    return {host.gather(), guest.get()};
  }

  os::EventLoop loop_;
  const std::uint16_t port_ = port_of(local_address(listen_on(loopback_address()).get()));
};

TEST_F(Join, MachinesShareATableAndAKeyThatNoOtherJobHas) {
  const auto [host, guest] = join_both();
  EXPECT_EQ(host.key, guest.key);
  EXPECT_NE(host.key, join_both()[0].key);
  EXPECT_EQ(host.nodes_on_host, 2);
  EXPECT_EQ(guest.nodes_on_host, 2);
  EXPECT_EQ(port_of(host.addresses[1]), port_of(local_address(guest.listener.get())));
  EXPECT_EQ(port_of(guest.addresses[0]), port_of(local_address(host.listener.get())));
}

TEST_F(Join, TheVersionNamesTheBuild) {
  EXPECT_NE(Applicant(options_of(0)).application.terms.at(kVersionTerm).find(build_id()),
            std::string::npos);
}

TEST_F(Join, AnApplicationWithOtherFieldsStillGivesItsVersion) {
  const Message other = {{"terms", {{kVersionTerm, "99.0"}}}, {"unknown", 1}};
  EXPECT_EQ(other.get<Application>().terms.at(kVersionTerm), "99.0");
}

// Machine 0 of another version may understand nothing that follows it.
TEST_F(Join, AGuestsFirstMessageGivesItsVersion) {
  const RunOptions options = options_of(1);
  Applicant applicant(options);
  applicant.meet_at(with_port(loopback_address(), port_));
  std::vector<Message> messages;
  bool closed = false;
  Door door(loop_, listen_on(applicant.join_address), applicant.key, 1,
            {[&](Door::Caller caller, const Message& message) {
               messages.push_back(message);
               door.connection(caller).send({{kRefusalKey, "no"}});
             },
             [&](Door::Caller) { closed = true; }});
  auto guest = std::async([&] {
    os::EventLoop loop;
    return join_as_guest(options, loop);
  });
  while (!closed) loop_.run_once(kNever);
  EXPECT_ANY_THROW(guest.get());
  EXPECT_EQ(messages.at(0).at("terms"),
            Message({{kVersionTerm, applicant.application.terms.at(kVersionTerm)}}));
}

TEST_F(Join, AnotherVersionIsNamedBeforeAnyOtherDifference) {
  const RunOptions host_options = options_of(0);
  const RunOptions guest_options = options_of(1);
  JoinHost host(host_options, loop_);
  Applicant guest(guest_options);
  guest.meet_at(with_port(loopback_address(), port_));
  guest.application.terms = {{kVersionTerm, "99.0"}};

  Message answer;
  SecureConnection connection(loop_, start_connecting(guest.join_address),
                              SecureConnection::Role::kCaller, guest.key,
                              {[&](const Message& message) { answer = message; }, [](auto) {}});
  connection.send(guest.application);
  while (answer.is_null()) loop_.run_once(kNever);
  EXPECT_NE(answer.at(kRefusalKey).get<std::string>().find("version 99.0"), std::string::npos);
}

TEST_F(Join, ASecondApplicationTakesNoSeatAndAMalformedOneEndsTheCall) {
  const RunOptions options{.job = {.shape = {4, 4}},
                           .join = JoinOptions{"localhost", port_, 0, "secret"}};
  JoinHost host(options, loop_);
  Applicant guest(options);
  guest.meet_at(with_port(loopback_address(), port_));
  // Returns machine 0's answer, if there is one before it closes the connection.
  const auto call = [&](const std::vector<Message>& messages) {
    Message answer;
    bool closed = false;
    SecureConnection connection(loop_, start_connecting(guest.join_address),
                                SecureConnection::Role::kCaller, guest.key,
                                {[&](const Message& message) {
                                   if (!message.contains(kSeatedKey)) answer = message;
                                 },
                                 [&](auto) { closed = true; }});
    for (const Message& message : messages) connection.send(message);
    while (!closed) loop_.run_once(kNever);
    return answer;
  };
  const auto application_for = [&](const Message& node) {
    Message message = guest.application;
    message["node"] = node;
    return message;
  };
  const Message status{{kStatusKey, StatusDetail::kBrief}};

  EXPECT_EQ(call({application_for(1), application_for(2), application_for(3.0), status}), nullptr);
  EXPECT_EQ(call({status}).at(kRefusalKey),
            "the job has not begun: the join waits for machines 1-3");
}

// It would have to be read, and a machine 0 that is killed before then would reset the call.
TEST_F(Join, AGuestSendsNothingOnceItHasItsSeat) {
  const RunOptions options = options_of(1);
  Applicant applicant(options);
  applicant.meet_at(with_port(loopback_address(), port_));
  int messages = 0;
  bool closed = false;
  Door door(loop_, listen_on(applicant.join_address), applicant.key, 1,
            {[&](Door::Caller caller, const Message&) {
               if (++messages != 2) return;
               door.connection(caller).send({{kSeatedKey, "attempt"}});
               door.connection(caller).send({{kRefusalKey, "no"}});
             },
             [&](Door::Caller) { closed = true; }});
  auto guest = std::async([&] {
    os::EventLoop loop;
    return join_as_guest(options, loop);
  });
  while (!closed) loop_.run_once(kNever);
  EXPECT_ANY_THROW(guest.get());
  EXPECT_EQ(messages, 2);
}

// Machine 0 may exit before its kernel has taken all of a long roster.
TEST_F(Join, AHangUpInTheMiddleOfAnAnswerDoesNotReleaseAGuest) {
  const RunOptions options = options_of(1);
  Applicant applicant(options);
  applicant.meet_at(with_port(loopback_address(), port_));
  // Each is a launch of machine 0, which ends as soon as it has begun to answer.
  const auto answer_with = [&](const std::string& line) {
    std::optional<Application> application;
    Door door(loop_, listen_on(applicant.join_address), applicant.key, 1,
              {[&](Door::Caller caller, const Message& message) {
                 if (message.get<Application>().attempt.empty()) return;  // the introduction
                 application = message.get<Application>();
                 door.connection(caller).send({{kSeatedKey, "first"}});
                 door.connection(caller).send({{kRefusalKey, line}});
               },
               [](Door::Caller) {}});
    while (!application) loop_.run_once(kNever);
    return *application;
  };
  auto guest = std::async([&] {
    os::EventLoop loop;
    return join_as_guest(options, loop);
  });
  answer_with(std::string(48 * kMiB, 'x'));
  EXPECT_EQ(answer_with("no").seated_by, "first");
  EXPECT_ANY_THROW(guest.get());
}

TEST(ParseMessage, RefusesNestingThatWouldOverflowTheStack) {
  for (const std::string_view opening : {"\x91", "\x81\xa1k"}) {  // an array, and a map
    const auto nested = [&](int depth) {
      std::string body;
      for (int level = 0; level < depth; ++level) body += opening;
      return body + '\x01';
    };
    EXPECT_TRUE(parse_message(nested(10)));
    EXPECT_FALSE(parse_message(nested(1'000'000)));
  }
}

TEST(NameMachines, FoldsRunsAndStaysShort) {
  EXPECT_EQ(name_machines({3}), "machine 3");
  EXPECT_EQ(name_machines({1, 2, 4, 5, 6, 9}), "machines 1, 2, 4-6, 9");
  std::vector<NodeId> odd;
  for (NodeId node = 1; node < 1000; node += 2) odd.push_back(node);
  EXPECT_TRUE(name_machines(odd).ends_with("61, 63 and 468 more"));
}

}  // namespace sluice::launch
