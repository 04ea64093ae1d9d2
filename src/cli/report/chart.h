// A small chart in SVG, with no script: axes, bars, lines and a marked level.
#pragma once

#include <functional>
#include <span>
#include <string>

namespace sluice::cli {

std::string escape_html(std::string_view text);

struct Axis {
  double most = 1;  // it starts at 0
  std::function<std::string(double)> label;
  std::function<double(double)> step_at_least = decimal_step;

  static double decimal_step(double least);  // 1, 2, 5, 10, ...
  static double binary_step(double least);   // 1, 2, 4, 8, ...
};

// Positions are in the axes' units. A style is a class of the page's style sheet.
class Chart {
 public:
  Chart(Axis x, Axis y);

  // `slots` bars of this width would fill the chart.
  void add_bar(double x, double bottom, double top, std::size_t slots, std::string_view style,
               std::string_view tooltip);
  // values[i] holds from i * step until the next.
  void add_steps(std::span<const double> values, double step, std::string_view style);
  void add_level(double y, std::string_view label);

  std::string svg(std::string_view title) const;

 private:
  double to_x(double value) const;
  double to_y(double value) const;

  Axis x_;
  Axis y_;
  std::string marks_;
};

}  // namespace sluice::cli
