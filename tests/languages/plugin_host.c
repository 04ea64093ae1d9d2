/* Loads the libraries that it is given one by one, as Python does, and then calls each. */
#include <dlfcn.h>
#include <stdio.h>

int main(int argc, char** argv) {
  void* plugins[8];
  for (int i = 1; i < argc; ++i) {
    plugins[i] = dlopen(argv[i], RTLD_NOW | RTLD_LOCAL);
    if (!plugins[i]) return puts(dlerror()), 1;
  }
  for (int i = 1; i < argc; ++i) {
    if (!((int (*)(void))dlsym(plugins[i], "markers_work"))()) return puts(argv[i]), 1;
  }
  ((void (*)(void))dlsym(plugins[1], "finish"))();
  puts("all is well");
  return 0;
}
