#include "cli/report/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace sluice::cli {
namespace {

constexpr double kWidth = 960, kHeight = 190;
constexpr double kLeft = 70, kRight = kWidth - 24, kTop = 14, kBottom = kHeight - 24;

std::vector<double> ticks_of(const Axis& axis, int most_steps) {
  const double step = axis.step_at_least(axis.most / most_steps);
  std::vector<double> ticks;
  for (int index = 0; index * step <= axis.most; ++index) ticks.push_back(index * step);
  return ticks;
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool is_markup = std::string_view("&<>\"'").find(c) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{};", int{c}) : std::string(1, c);
  }
  return escaped;
}

double Axis::decimal_step(double least) {
  const double power = std::pow(10, std::floor(std::log10(least)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= least) return factor * power;
  }
  return 10 * power;
}

double Axis::binary_step(double least) { return std::exp2(std::ceil(std::log2(least))); }

Chart::Chart(Axis x, Axis y) : x_(std::move(x)), y_(std::move(y)) {
  constexpr double kSmallest = 1e-3, kLargest = 1e18;
  x_.most = std::clamp(x_.most, kSmallest, kLargest);
  y_.most = std::clamp(y_.most, kSmallest, kLargest) * 1.08;
  for (const double at : ticks_of(y_, 5)) {
    marks_ +=
        fmt::format(R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text x="{3}" y="{1:.1f}" dy="4" )"
                    R"(text-anchor="end">{4}</text>)",
                    kLeft, to_y(at), kRight, kLeft - 8, at == 0 ? "0" : y_.label(at));
  }
  for (const double at : ticks_of(x_, 10)) {
    marks_ += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{}</text>)", to_x(at),
                          kBottom + 17, at == 0 ? "0" : x_.label(at));
  }
}

double Chart::to_x(double value) const {
  return std::lerp(kLeft, kRight, std::clamp(value / x_.most, 0.0, 1.0));
}

double Chart::to_y(double value) const {
  return std::lerp(kBottom, kTop, std::clamp(value / y_.most, 0.0, 1.0));
}

void Chart::add_bar(double x, double bottom, double top, std::size_t slots, std::string_view style,
                    std::string_view tooltip) {
  const double width = std::clamp(0.7 * (kRight - kLeft) / static_cast<double>(slots), 1.5, 24.0);
  marks_ += fmt::format(R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}">)"
                        "<title>{}</title></rect>\n",
                        style, to_x(x) - width / 2, to_y(top), width, to_y(bottom) - to_y(top),
                        escape_html(tooltip));
}

void Chart::add_steps(std::span<const double> values, double step, std::string_view style) {
  std::string path = fmt::format("M{} {}", kLeft, kBottom);
  double x = 0;
  for (const double value : values)
    path += fmt::format("V{:.1f}H{:.1f}", to_y(value), to_x(x += step));
  marks_ += fmt::format("<path class=\"line {}\" d=\"{}\"/>\n", style, path);
}

void Chart::add_level(double y, std::string_view label) {
  marks_ += fmt::format(
      R"(<path class="level" d="M{0} {1:.1f}H{2}"/><text class="level" x="{3}" y="{1:.1f}" )"
      R"(dy="-5">{4}</text>)",
      kLeft, to_y(y), kRight, kLeft + 4, escape_html(label));
}

std::string Chart::svg(std::string_view title) const {
  return fmt::format("<svg viewBox=\"0 0 {} {}\" role=\"img\" aria-label=\"{}\">\n{}</svg>\n",
                     kWidth, kHeight, escape_html(title), marks_);
}

}  // namespace sluice::cli
