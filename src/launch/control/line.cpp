#include "launch/control/line.h"

namespace sluice::launch {

void Line::send(Word word, Message body) {
  unconfirmed_.push_back(
      {{"got", got_}, {"number", ++sent_}, {"word", word}, {"body", std::move(body)}});
  if (connection_) connection_->send(unconfirmed_.back());
}

void Line::send_pulse(Message fields) {
  fields["got"] = got_;
  if (connection_) connection_->send(fields);
}

void Line::attach(SecureConnection& connection) {
  connection_ = &connection;
  for (const Message& frame : unconfirmed_) connection.send(frame);
}

void Line::on_frame(const Message& frame, FunctionRef<void(Word, const Message&)> on_word) {
  const auto arrived = frame.value("got", std::uint64_t{0});
  while (!unconfirmed_.empty() && sent_ - unconfirmed_.size() < arrived) unconfirmed_.pop_front();
  if (frame.value("number", std::uint64_t{0}) != got_ + 1) return;
  ++got_;
  on_word(frame.at("word").get<Word>(), frame.at("body"));
}

}  // namespace sluice::launch
